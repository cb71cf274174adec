# Four nodes in one region. docs/reference/deployment.md has the steps, and makes the ConfigMap and the Secret.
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
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  # Also the region's name, so that each pod has the name of its node.
  name: tidemark
spec:
  serviceName: tidemark
  replicas: 4
  # The default waits until the first pod is ready, which it never is alone.
  podManagementPolicy: Parallel
  # A node that has started takes its work back in steps.
  minReadySeconds: 15
  selector:
    matchLabels: {app: tidemark}
  template:
    metadata:
      labels: {app: tidemark}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        # The default touches every file at each mount, which makes the data folder a copy.
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: tidemark}
      containers:
        - name: tidemark
          image: tidemark:0.4.0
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
          env:
            - name: POD
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
          ports:
            - {name: client, containerPort: 7400}
            - {name: peer, containerPort: 7401}
          # Whole, so that the budget also waits for history. There is no liveness probe:
          # others stand in for a node that hangs, and a restart can turn a failure into a stall.
          readinessProbe:
            httpGet: {path: /wholez, port: client, scheme: HTTPS}
            periodSeconds: 2
            timeoutSeconds: 2
          resources:
            requests: {cpu: "2", memory: 4Gi}
            limits: {memory: 4Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/tidemark}
            - {name: config, mountPath: /etc/tidemark}
            - {name: tls, mountPath: /etc/tidemark/tls}
            - {name: notes, mountPath: /var/cache/tidemark}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: config, configMap: {name: tidemark}}
        - {name: tls, secret: {secretName: tidemark-tls, defaultMode: 0440}}
        - {name: notes, emptyDir: {}}
        - {name: tmp, emptyDir: {}}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        # With this mode, SELinux can label the mount and leave the files alone.
        accessModes: [ReadWriteOncePod]
        resources:
          requests: {storage: 100Gi}
