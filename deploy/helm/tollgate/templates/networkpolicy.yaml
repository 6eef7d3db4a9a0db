{{- if .Values.networkPolicy.enabled }}
{{- $keeper := list . "keeper" }}
{{- $gate := list . "gate" }}
{{- $labelled := list (dict "podSelector" (dict "matchLabels" (dict "tollgate/client" "true"))) }}
{{- if not .Values.gatesOnly }}
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ include "tollgate.name" . }}-keeper
  labels: {{- include "tollgate.labels" $keeper | nindent 4 }}
spec:
  podSelector:
    matchLabels: {{- include "tollgate.selector" $keeper | nindent 6 }}
  policyTypes: [Ingress]
  ingress:
    - ports: [{port: 7400}]
      from:
        - podSelector:
            matchLabels: {{- include "tollgate.selector" $keeper | nindent 14 }}
        - podSelector:
            matchLabels: {{- include "tollgate.selector" $gate | nindent 14 }}
        {{- if .Values.front.enabled }}
        - podSelector:
            matchLabels: {{- include "tollgate.selector" (list . "front") | nindent 14 }}
        {{- end }}
        {{- if (include "tollgate.keepers" . | fromJson).elsewhere }}
        {{- with .Values.networkPolicy.otherRegions }}{{ toYaml . | nindent 8 }}{{ end }}
        {{- end }}
    {{- /* To Kubernetes an empty "from" means everybody, so an empty list leaves the whole rule out. */}}
    {{- with .Values.networkPolicy.operators }}
    - ports: [{port: 7401}]
      from: {{- toYaml . | nindent 8 }}
    {{- end }}
{{- end }}
{{- range $kind := ternary (list "gate" "front") (list "gate") .Values.front.enabled }}
{{- with $ }}
---
apiVersion: networking.k8s.io/v1
kind: NetworkPolicy
metadata:
  name: {{ include "tollgate.name" . }}-{{ $kind }}
  labels: {{- include "tollgate.labels" (list . $kind) | nindent 4 }}
spec:
  podSelector:
    matchLabels: {{- include "tollgate.selector" (list . $kind) | nindent 6 }}
  policyTypes: [Ingress]
  ingress:
    - ports: [{port: 7410}]
      from:
        - podSelector:
            matchLabels: {{- include "tollgate.selector" $gate | nindent 14 }}
        {{- if .Values.front.enabled }}
        - podSelector:
            matchLabels: {{- include "tollgate.selector" (list . "front") | nindent 14 }}
        {{- end }}
    {{- with dig "clients" $labelled .Values.networkPolicy }}
    - ports: [{port: 7480}, {port: 7481}{{ if $.Values.gate.config.spoe }}, {port: 7482}{{ end }}]
      from: {{- toYaml . | nindent 8 }}
    {{- end }}
    {{- if and (include "tollgate.proxyPort" .) .Values.networkPolicy.callers }}
    - ports: [{port: {{ include "tollgate.proxyPort" . }}}]
      from: {{- toYaml .Values.networkPolicy.callers | nindent 8 }}
    {{- end }}
{{- end }}
{{- end }}
{{- end }}
