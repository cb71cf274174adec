# `ADD IF NOT EXISTS CARD` was refused beside `card`

**Found by** an independent tester of views. The manual says that case does not matter in names.

**Cause.** That one check compared names exactly, and the next, which refuses a second column of one name, did not.

**Fix.** Both ignore case. The field keeps its first spelling, and another type is still refused.

**Test.** `SqlScriptTest.aColumnExistsInWhateverCaseItIsNamed`.
