# node-1: secrets from systemd are refused

Fixed. See [nodes where people run them](../where-nodes-run.md).
