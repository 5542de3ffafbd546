# file-1201: a cancelled file stays accepted after its recipient's restore

**Open, and only read from a trace** (seed 200001733 of an unreleased build). An order was delivered, and then cancelled. Its recipient ended the file as *cancelled* at 15.36 s, and was restored to before the order at 15.69 s. The sender heard *delivered* of the order, and still showed the file as *accepted* at 208 s.
