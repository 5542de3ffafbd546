# node-3: servers take signals amiss

Fixed. See [nodes where people run them](../where-nodes-run.md).
