# Evening out a national round

## The questions

[The last national slice](where-the-time-goes.md#what-stands-in-the-way) left three things that one machine cannot show, since its loopback drops no packet and its nodes share their cores.

1. Why does a node send half of what plain TCP gives, with a third of its cores idle?
2. Why do busy nodes lose their leases in those downloads?
3. Do uploads end sooner if a full node admits fewer, or if it sends some on?

The smallest cluster for them is half of that slice, played at twice the speed: five layers and 2,500 sites on 8 servers, with the links of ten layers. Each node then has the same streams and rates.
