apiVersion: apps/v1
kind: StatefulSet
metadata: { name: lace }
spec:
  serviceName: lace
  replicas: 3
  # No node is ready without its siblings, so the default of one pod after another would never finish.
  podManagementPolicy: Parallel
  # A rolling update of parallel pods deletes a ready one while another is not ready. ../roll-out replaces them safely.
  updateStrategy: { type: OnDelete, rollingUpdate: null }
  selector:
    matchLabels: { app.kubernetes.io/name: lace }
  template:
    metadata:
      labels: { app.kubernetes.io/name: lace }
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app.kubernetes.io/name: lace }
      containers:
        - name: lace
          image: lace
          args: [node, --config, /etc/lace/config/$(POD_NAME).toml]
          env:
            - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
          ports:
            - { name: mesh, containerPort: 7400 }
            - { name: api, containerPort: 7401 }
            - { name: monitoring, containerPort: 7402 }
            - { name: siblings, containerPort: 7403 }
          livenessProbe:
            httpGet: { path: /livez, port: monitoring }
            timeoutSeconds: 15
            periodSeconds: 20
          readinessProbe:
            httpGet: { path: /readyz, port: monitoring }
            periodSeconds: 2
          resources:
            requests: { cpu: 1, memory: 1Gi }
          securityContext:
            readOnlyRootFilesystem: true
            allowPrivilegeEscalation: false
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: config, mountPath: /etc/lace/config }
            - { name: node, mountPath: /etc/lace/node }
            - { name: amendments, mountPath: /etc/lace/amendments }
            - { name: signing, mountPath: /etc/lace/signing }
            - { name: data, mountPath: /var/lib/lace }
      volumes:
        - { name: config, configMap: { name: lace } }
        - { name: amendments, configMap: { name: lace-amendments, optional: true } }
        # 288 is mode 0440. A node refuses a key that every user can read.
        - { name: node, secret: { secretName: lace-node, defaultMode: 288 } }
        - { name: signing, secret: { secretName: lace-signing, defaultMode: 288 } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
