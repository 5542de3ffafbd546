# Quicker and steadier tests

## The problem

CI took 32 minutes on 32 cores, and had failed because scenes shared a network: one added an interface, and another's Chromium
took that for a change of the phone's network. A run of one scene first linted and type-checked everything, and then each worker imported all 355 files.
