# Which parser reads a view's SQL

**The problem.** Views are spelled as in Flink SQL, of which we run a small subset. Everything else must be refused with its line and column. The danger is a clause that parses and is then ignored.

| | JSqlParser 5.4 | Apache Calcite 1.42 |
|---|---|---|
| Jars | 2 MB | 30 MB with all that it asks for |
| First parse, in one run on an overloaded machine | 1.0 s | 1.8 s, to where it failed for a jar that we had left out |
| `HOP`, `FILTER`, plural units | yes | yes |
| `ALTER TABLE`, `CREATE VIEW` | yes | not in its core grammar |
| The tree | a class for each construct of many dialects, with a getter for each option | calls with lists of operands, each with its place |

We expected JSqlParser to stall on nested brackets. It did not: 40 levels took 36 ms.

**We chose Calcite.** Flink's parser extends its grammar. And its tree lets us refuse by default: `QueryBinder` walks all operands of a `SELECT`, and refuses each that it does not know.
With a getter for each option, we would have to list what to refuse, and extend that list with every release. `SqlScript` reads the few words of DDL from Calcite's own tokens.
Its validator and planner are not used, so the build leaves out most of its dependencies. `SqlScriptTest` tries each word of the grammar in nine places, to show that none needs a missing class.

## What it took

- SQL reserves `count`, `user`, `value` and hundreds more, and real files have such columns. We mark the tokens of declared names as identifiers before the parser sees them.
- At `amount > )` the parser does not fail. It ends the query before the `>`. Our first message therefore asked for a semicolon.
- A number of 900,000 digits was still being parsed after 4 s. Tokens now have a limit, as have brackets and operators, since the parser recurses.
- Jazzer gave it 243,000 inputs, and the reader of files 907,000, with no finding. It does not see inside Calcite, so the target lets three bytes stand for any word of the grammar. The long number was found by a list of likely troubles, and not by fuzzing.
