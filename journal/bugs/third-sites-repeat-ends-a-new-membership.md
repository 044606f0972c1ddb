# A third site's repeated add ended a new membership

**Found by** a model, reading the merge rule.

**How it showed.** Three sites were cut off from each other. One set a membership's end, the second first added that member after the end's time, and the third then repeated the old add. After the heal she was no member.

**Cause.** A link's beginning won and lost with its stamp.

**Fix.** A repeat [keeps the edit beneath it](../one-rule-for-ends.md#a-repeated-add).

**Test.** `MergedEndsTest.itAlsoLastsIfAThirdSiteRepeatsTheOldAdd`.
