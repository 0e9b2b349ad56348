# Just after `init`, another server refused a new space as invalid

**Fixed.** Found by a search for flaky tests: `TestARenewalNamesTheVersionBeforeIt` failed 2 runs of 255, and 74 of 100 with 400 ms between two regions.

**How it showed.** "3 copies need 3 live servers, and there are 2", right after `init` had returned.

**Cause.** `init` waits until its own server has heard that all are live. Another may hear later, and it counted its live servers before it asked them anything.

**Fix.** That first count includes servers that are starting. The poll for founders already asks each server as it becomes live, and ends as *unavailable* if too few do. The tests' clusters also wait for every server after `init`, which gave 0 failures in 100.

**Test.** `TestASpaceWaitsForNewsThatItsFoundersAreLive`.
