# L8: an endpoint of another etcd cluster ends live matches

**Found by** an independent test of the arbiter, run by a model. The address of a retired member passed to a new cluster. Listings were empty, and members that found no record ended.

**Cause.** The client never read the `cluster_id` of a response.

**Fix.** A client keeps to the cluster that has more than half of its endpoints, and treats any other response as a failed member. A connection carries no write before a response has shown its cluster.
The member list of a cluster counts for the URLs that it names, so a client that reaches one member can still start. Trusting the first answer was rejected, since an agent can start while only the wrong endpoint answers.
`add-shard` asks every URL, and refuses two clusters.

**Test.** `ignores_an_endpoint_of_another_cluster`, `refuses_the_endpoints_of_two_clusters_as_one_shard`.

**Cost.** One read before the first write on a connection that no probe has used. A new client is unavailable while at most half of its endpoints answer or are advertised by a member that does.
