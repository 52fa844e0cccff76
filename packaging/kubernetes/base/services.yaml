apiVersion: v1
kind: Service
metadata: { name: lace }
spec:
  clusterIP: None
  # A node becomes ready only after it has reached its siblings by these names.
  publishNotReadyAddresses: true
  selector: { app.kubernetes.io/name: lace }
  ports:
    - { name: mesh, port: 7400 }
    - { name: api, port: 7401 }
    - { name: monitoring, port: 7402 }
    - { name: siblings, port: 7403 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: { name: lace }
spec:
  maxUnavailable: 1
  selector:
    matchLabels: { app.kubernetes.io/name: lace }
