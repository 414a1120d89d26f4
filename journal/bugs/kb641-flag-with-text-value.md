# KB641: `--json=pretty` aborted the program, and `--dry-run=false --dry-run` removed files

**Found by** an independent test, run by a model.

**Cause.** CLI11 parses a flag's unknown value as a number, with an exception that nothing caught, and adds up the values of a repeated flag.

**Fix.** `Command::add_flag`, which every flag uses, accepts only `true` and `false`, and the last value counts. Catching the exception alone would have left the sum.

**Cost.** `--flag=yes`, `=1` and the like, which were not documented, are now invalid arguments.

**Test.** `flag_with_text_value_aborts.py`.
