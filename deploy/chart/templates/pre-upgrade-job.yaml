{{- /* A parallel StatefulSet stops its last pod for an update even while another one is down. */}}
{{- if .Release.IsUpgrade }}
apiVersion: batch/v1
kind: Job
metadata:
  name: {{ .Release.Name }}-ready
  namespace: {{ quote .Release.Namespace }}
  labels:
    {{- include "revmirror.labels" . | nindent 4 }}
  annotations:
    helm.sh/hook: pre-upgrade
    helm.sh/hook-delete-policy: before-hook-creation,hook-succeeded
spec:
  backoffLimit: 0
  template:
    {{- include "revmirror.jobPod" (list . "ready" "--timeout=30") | nindent 4 }}
{{- end }}
