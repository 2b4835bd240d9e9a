# Two storms that never finished

Under 0.5, two storms on an overloaded host never ended. Their runs were not kept, and it did not recur.

One storm of 28 daemons, seed 8102, was played on 14 cores that it shared with 150 or more other runnable processes. It played its 26 faults and was judged in about 15 minutes, where seven are usual, and reported no breach. One run cannot rule a rare hang out.
