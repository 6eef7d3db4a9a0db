{{- if .Values.serviceAccount.create }}
# It has no rights, since no node calls the Kubernetes API.
apiVersion: v1
kind: ServiceAccount
metadata:
  name: {{ include "tollgate.serviceAccount" . | quote }}
  labels: {{- include "tollgate.labels" (list . "account") | nindent 4 }}
  {{- with .Values.serviceAccount.annotations }}
  annotations: {{- toYaml . | nindent 4 }}
  {{- end }}
automountServiceAccountToken: false
{{- end }}
