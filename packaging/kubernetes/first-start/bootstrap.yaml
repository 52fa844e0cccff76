apiVersion: apps/v1
kind: StatefulSet
metadata: { name: lace }
spec:
  template:
    spec:
      initContainers:
        - name: bootstrap
          image: lace
          args: [bootstrap, --config, /etc/lace/config/$(POD_NAME).toml]
          env:
            - { name: POD_NAME, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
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
