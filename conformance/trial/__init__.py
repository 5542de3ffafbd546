"""The commands, the gateway and the admin API under faults and load, judged by a checker of their own."""
