{{- $cluster := include "tidemark.cluster" . | fromJson }}
{{- if $cluster.sets }}
apiVersion: v1
kind: Service
metadata:
  name: tidemark
spec:
  clusterIP: None
  # No node is ready before it has found its peers by these names.
  publishNotReadyAddresses: true
  selector: {app: tidemark}
  ports:
    - {name: client, port: 7400}
    - {name: peer, port: 7401}
---
apiVersion: v1
kind: ServiceAccount
metadata:
  name: tidemark
  annotations: {{ toJson .Values.nodes.serviceAccountAnnotations }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: tidemark
spec:
  maxUnavailable: 1
  # A node that is not whole may still be all that gives a lane its majority.
  unhealthyPodEvictionPolicy: IfHealthyBudget
  selector:
    matchLabels: {app: tidemark}
{{- end }}
{{- range $name, $set := $cluster.sets }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  # So that each pod has the name of its node.
  name: {{ quote $name }}
spec:
  serviceName: tidemark
  replicas: {{ int $set.pods }}
  ordinals: {start: {{ int $set.first }}}
  # The default waits until the first pod is ready, which it never is alone.
  podManagementPolicy: Parallel
  # Rolling updates ignore the budget, and would restart a node of every region at once.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: tidemark, set: {{ quote $name }}}
  template:
    metadata:
      labels: {app: tidemark, set: {{ quote $name }}}
      annotations: {{ toJson $.Values.nodes.podAnnotations }}
    spec:
      {{- include "tidemark.pod" (dict "root" $ "region" $set.region "app" "tidemark") | nindent 6 }}
      serviceAccountName: tidemark
      securityContext:
        {{- include "tidemark.user" . | nindent 8 }}
        {{- with $.Values.nodes.seLinuxLevel }}
        seLinuxOptions: {level: {{ quote . }}}
        {{- end }}
      containers:
        - name: tidemark
          {{- include "tidemark.container" (dict "root" $ "own" $.Values.nodes) | nindent 10 }}
          # Never add `found` or `recover` here. On a wrong volume, either gives wrong finals.
          command:
            - bash
            - -c
            - |
              trap 'kill $!; wait $!; exit $?' TERM
              /opt/tidemark/tidemark node --config /etc/tidemark/cluster.toml --name "$POD" &
              wait $!
              code=$?
              [ $code = 78 ] || exit $code
              # Kubernetes would start it again, and a replaced node would then stop its replacement.
              echo "The node must not be started again as it is. Mend the cause above, and delete this pod."
              sleep infinity &
              wait $!
          ports:
            - {name: client, containerPort: 7400}
            - {name: peer, containerPort: 7401}
          # Whole, so that the budget also waits for history. There is no liveness probe:
          # others stand in for a node that hangs, and a restart can turn a failure into a stall.
          readinessProbe:
            httpGet: {path: /wholez, port: client, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidemark}
            {{- with $cluster.markDir }}
            - {name: marks, mountPath: {{ quote . }}}
            {{- end }}
            - {name: config, mountPath: /etc/tidemark}
            - {name: tls, mountPath: /etc/tidemark/tls}
            - {name: notes, mountPath: /var/cache/tidemark}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: config, configMap: {name: tidemark}}
        - {name: tls, secret: {secretName: {{ quote $.Values.nodes.secret }}, defaultMode: 288}} # 0440
        - {name: notes, emptyDir: {}}
        - {name: tmp, emptyDir: {}}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        {{- include "tidemark.claim" $.Values.nodes.storage | nindent 8 }}
    {{- if $cluster.markDir }}
    - metadata: {name: marks}
      spec:
        {{- include "tidemark.claim" $.Values.nodes.markStorage | nindent 8 }}
    {{- end }}
{{- end }}
