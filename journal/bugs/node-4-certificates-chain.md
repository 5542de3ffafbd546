# node-4: status is well with a chain that phones refuse

Fixed. See [nodes where people run them](../where-nodes-run.md).
