# Where the time of a create goes

## Question

On one machine, all roles share 32 cores, so every wait looks like a lack of CPU time. With each replica on its own two cores and 300 operators on other machines, what does a key with ten faulty members wait for, which role limits the rate, and how far are both from the hardware's limit?
