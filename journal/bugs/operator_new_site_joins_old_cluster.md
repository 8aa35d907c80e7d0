# Open: a new site joins an erased cluster through a remaining site

- **Found by:** The model that checked the manual, which listed it among the undetected cases.
- **How it showed:** One site of an erased cluster kept running. A site that it had never heard started empty before the new site 0, got the old
  definitions, and was ignored by the new cluster.
- **Cause:** A site learns its cluster from the first incarnation of site 0 that it hears.
- **Fix:** None. Its files and messages equal those of a site that is added while site 0 is down, which must join. Only an id that the operator gives each
  cluster could tell them apart, and a new certificate authority is one.
- **Tests:** The script of this name, expected to fail.
