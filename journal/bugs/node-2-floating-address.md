# node-2: a node does not start behind a floating address

Fixed. See [nodes where people run them](../where-nodes-run.md).
