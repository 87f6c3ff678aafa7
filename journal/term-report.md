# The term report
