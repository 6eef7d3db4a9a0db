{{- if .Values.podMonitor.enabled }}
{{- range $role := without (list "keeper" "gate" "front") (ternary "keeper" "" .Values.gatesOnly) (ternary "" "front" .Values.front.enabled) }}
---
apiVersion: monitoring.coreos.com/v1
kind: PodMonitor
metadata:
  name: {{ include "tollgate.name" $ }}-{{ $role }}
  labels: {{- merge dict $.Values.podMonitor.labels (include "tollgate.labels" (list $ $role) | fromYaml) | toYaml | nindent 4 }}
spec:
  selector:
    matchLabels: {{- include "tollgate.selector" (list $ $role) | nindent 6 }}
  podMetricsEndpoints:
    - interval: {{ $.Values.podMonitor.interval }}
      {{- if eq $role "keeper" }}
      port: admin
      scheme: https
      honorLabels: true # a keeper also reports on other regions' gates
      tlsConfig:
        serverName: keeper.tollgate.invalid # which every keeper's certificate has
        ca:
          secret: {name: {{ $.Values.secrets.keeperPrefix }}0, key: ca.pem}
      {{- else }}
      port: http
      scheme: {{ include "tollgate.gateScheme" $ | lower }}
      {{- with $.Values.podMonitor.gateTLSConfig }}
      tlsConfig: {{- toYaml . | nindent 8 }}
      {{- end }}
      {{- end }}
      # The alerts and the dashboard rely on these two labels.
      relabelings:
        - {action: replace, targetLabel: job, replacement: tollgate-{{ replace "front" "gate" $role }}}
        - {action: replace, targetLabel: region, replacement: {{ quote $.Values.region }}}
{{- end }}
{{- end }}
