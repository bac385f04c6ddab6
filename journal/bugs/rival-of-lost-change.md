# A rival of a lost change kept a departed admin listed, or failed a post that was shown

**Found by** the client's model, in `groupRollbacks/411`, `groupRollbacks/565` and `groupRollbacks/321`.

**Symptom.** An admin left, the servers lost that, and another admin made a change. The roster kept the first admin. In the last schedule, a post was `failed` although a member showed it.

**Cause.** An admin demotes itself before it leaves. Its departure was repeated only for the version after that demotion, which the other admin never had.
The post raced with a restriction that was the rival of a lost change, and members who had the lost change accepted it.

**Fix.** A departure is also retained for the versions of its author's last 15 changes, and is written for the versions of the lost changes that its author has applied. A written post that a change refuses within 72 s of an interruption is `held`, not `failed`.

**Cost.** Up to 15 more records after a loss. An interruption need not be a loss, so such a post can be `held` although nobody shows it.

**Test.** `TestAdminsDepartureSurvivesARivalOfItsLostDemotion` and the three seeds in `TestModelRegressions`, which fail without the fix.
