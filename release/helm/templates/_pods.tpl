{{/* What the pods of nodes and gateways share. It takes "root", "region" and "app", their label. */}}
{{- define "tidemark.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
{{- with .root.Values.image.pullSecrets }}
imagePullSecrets:
  {{- range . }}
  - name: {{ quote . }}
  {{- end }}
{{- end }}
{{- with get .root.Values.regions .region }}
{{ toYaml . }}
{{- end }}
affinity:
  # Two on one machine would fail together, and its clock would have two votes.
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector:
          matchLabels: {app: {{ .app }}}
{{- end }}

{{- define "tidemark.user" -}}
runAsNonRoot: true
runAsUser: 10001
fsGroup: 10001
# The default touches every file at each mount, which makes a data folder a copy.
fsGroupChangePolicy: OnRootMismatch
seccompProfile: {type: RuntimeDefault}
{{- end }}

{{/* It takes "root", and "own", the values of nodes or of gateways. */}}
{{- define "tidemark.container" -}}
{{- $image := .root.Values.image -}}
image: {{ printf "%s:%s" (required "Set image.repository to where you have pushed the image." $image.repository) (coalesce .own.tag $image.tag .root.Chart.AppVersion) | quote }}
env:
  - name: POD
    valueFrom:
      fieldRef: {fieldPath: metadata.name}
  {{- with .own.env }}
  {{- toYaml . | nindent 2 }}
  {{- end }}
resources: {{ toJson .own.resources }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
{{- end }}

{{- define "tidemark.claim" -}}
# With this mode, SELinux can label the mount and leave the files alone.
accessModes: [ReadWriteOncePod]
{{- with .className }}
storageClassName: {{ quote . }}
{{- end }}
resources:
  requests: {storage: {{ quote .size }}}
{{- end }}
