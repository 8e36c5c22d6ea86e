# The one-log test after the first redesigns

The questions, which one machine cannot answer because its servers share processors, memory and disk:

1. Does the application keep its whole load during the copy, and after a cutover that puts the primary 30 ms away?
2. Where does the new copy's time go when the data is twice the memory?
3. What limits the drain of a backlog there?
