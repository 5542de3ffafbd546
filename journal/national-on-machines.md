# The national incident on separate machines

## The questions

One machine has one disk, no distance, and cores for a quarter of the fleet at most. So it left these open.

| question | smallest network that answers it |
| --- | --- |
| Does the store keep the reconnect p99 under 1 s when reads *and* writes are capped, memory is 4 GB, and regions are 40 to 120 ms apart? | Six relays with the brief's fleet. Each carries what one of 60 would at ten times |
| Does a real power cut, of one machine or all, lose anything in the new store? | The same six |
| With 1,000 relays, was the revocation's 2 s the product's, or the one loaded machine's? | The same machines, with many relays each |
| Were the tails of 10 to 110 s at 100,000 phones starvation, as [we took them](hundred-thousand-phones.md), or a collapse? What do hubs, the authority and a lost region do at 400,000? | 60 relays, and drivers enough. Also for 50,000 bundles a second |
